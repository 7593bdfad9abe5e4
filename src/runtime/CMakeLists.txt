add_component(runtime buddy_common uring)

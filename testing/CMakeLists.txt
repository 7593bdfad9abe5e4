# The simulators. They are the executable buddy-simulator, so that no daemon contains them.
foreach(component checkers simulator fleet heal commands)
  add_subdirectory(${component})
endforeach()

# The gateway alone, for ThreadSanitizer.
add_subdirectory(gateway)

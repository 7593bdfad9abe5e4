#include "client/shared_routes.h"

#include <mutex>
#include <set>

#include "client/cell_routes.h"

namespace buddy {

// Passes events to one client's thread.
class SharedRoutes::Subscriber : public std::enable_shared_from_this<Subscriber> {
 public:
  Subscriber(Runtime& runtime, const PostFunction& post, RouteSource::Handlers handlers)
      : post_(post), handlers_(std::move(handlers)), runtime_(&runtime) {}

  const RouteSource::Handlers& get_handlers() const { return handlers_; }

  template <typename Callback, typename... Values>
  void post_event(Callback callback, Values... values) {
    const std::scoped_lock lock(mutex_);
    if (runtime_ == nullptr) return;
    post_(*runtime_, [self = shared_from_this(), callback = std::move(callback),
                      ... values = std::move(values)]() mutable {
      if (self->runtime_ != nullptr) callback(std::move(values)...);
    });
  }

  // Call it on the client's thread, whose runtime may then be destroyed.
  void cancel_events() {
    const std::scoped_lock lock(mutex_);
    runtime_ = nullptr;
  }

 private:
  const PostFunction& post_;
  const RouteSource::Handlers handlers_;
  std::mutex mutex_;
  Runtime* runtime_;
};

// Distributes the events of one directory.
class SharedRoutes::Multiplexer {
 public:
  Multiplexer(Runtime& runtime, const ClientOptions& options)
      : directory_(
            runtime, options,
            {.on_address = std::bind_front(&Multiplexer::handle_address, this),
             .on_route = std::bind_front(&Multiplexer::handle_route, this),
             .on_deleted = std::bind_front(&Multiplexer::handle_deletion, this),
             .on_leader_silent = std::bind_front(&Multiplexer::handle_leader_silence, this)}) {}

  CellRoutes& get_directory() { return directory_; }

  void add_subscriber(Subscriber& subscriber) {
    subscriptions_.try_emplace(&subscriber);
    for (const auto& [disk, address] : addresses_) {
      subscriber.post_event(subscriber.get_handlers().on_address, address);
    }
  }

  void remove_subscriber(Subscriber& subscriber) {
    const auto entry = subscriptions_.extract(&subscriber);
    for (const VolumeId volume : entry.mapped()) unsubscribe_if_unused(volume);
  }

  void subscribe(Subscriber& subscriber, VolumeId volume) {
    subscriptions_.at(&subscriber).insert(volume);
    directory_.subscribe(volume);
  }

  void unsubscribe(Subscriber& subscriber, VolumeId volume) {
    subscriptions_.at(&subscriber).erase(volume);
    unsubscribe_if_unused(volume);
  }

 private:
  void unsubscribe_if_unused(VolumeId volume) {
    const auto has_volume = [&](const auto& entry) { return entry.second.contains(volume); };
    if (std::ranges::none_of(subscriptions_, has_volume)) directory_.unsubscribe(volume);
  }

  void handle_address(const proto::DiskAddress& address) {
    addresses_[DiskId{address.disk()}] = address;
    for (const auto& [subscriber, volumes] : subscriptions_) {
      subscriber->post_event(subscriber->get_handlers().on_address, address);
    }
  }

  void handle_route(const proto::Route& route) {
    for (const auto& [subscriber, volumes] : subscriptions_) {
      if (!volumes.contains(VolumeId{route.volume()})) continue;
      subscriber->post_event(subscriber->get_handlers().on_route, route);
    }
  }

  void handle_deletion(VolumeId volume) {
    for (const auto& [subscriber, volumes] : subscriptions_) {
      if (!volumes.contains(volume)) continue;
      subscriber->post_event(subscriber->get_handlers().on_deleted, volume);
    }
  }

  void handle_leader_silence() {
    for (const auto& [subscriber, volumes] : subscriptions_) {
      const auto& handler = subscriber->get_handlers().on_leader_silent;
      if (handler && !volumes.empty()) subscriber->post_event(handler);
    }
  }

  // The leader sends an address once per session, so later subscribers get it from here.
  std::map<DiskId, proto::DiskAddress> addresses_;
  std::map<Subscriber*, std::set<VolumeId>> subscriptions_;
  CellRoutes directory_;
};

// Passes one client's calls to the shared thread. The client's callbacks stay on its own.
class SharedRoutes::Proxy final : public RouteSource {
 public:
  Proxy(SharedRoutes& routes, Runtime& runtime, const ClientOptions& options, Handlers handlers)
      : routes_(routes),
        zone_(options.zone),
        subscriber_(std::make_shared<Subscriber>(runtime, routes.post_, std::move(handlers))) {
    routes.post_(routes.runtime_, [&routes, options, subscriber = subscriber_] {
      std::unique_ptr<Multiplexer>& multiplexer = routes.multiplexers_[options.zone];
      if (!multiplexer) multiplexer = std::make_unique<Multiplexer>(routes.runtime_, options);
      multiplexer->add_subscriber(*subscriber);
    });
  }

  ~Proxy() override {
    subscriber_->cancel_events();
    post_call(std::mem_fn(&Multiplexer::remove_subscriber));
  }

  void look_up(const std::string& name, CellId expected_cell, RouteCallback callback) override {
    post_call([name, expected_cell, callback = store_callback(lookups_, std::move(callback))](
                  Multiplexer& multiplexer, Subscriber&) {
      multiplexer.get_directory().look_up(name, expected_cell, callback);
    });
  }

  void list_names(ListCallback callback) override {
    post_call([callback = store_callback(listings_, std::move(callback))](Multiplexer& multiplexer,
                                                                          Subscriber&) {
      multiplexer.get_directory().list_names(callback);
    });
  }

  void subscribe(VolumeId volume) override {
    post_call([volume](Multiplexer& multiplexer, Subscriber& subscriber) {
      multiplexer.subscribe(subscriber, volume);
    });
  }

  void unsubscribe(VolumeId volume) override {
    post_call([volume](Multiplexer& multiplexer, Subscriber& subscriber) {
      multiplexer.unsubscribe(subscriber, volume);
    });
  }

  void report_contested_volume(VolumeId volume) override {
    post_call([volume](Multiplexer& multiplexer, Subscriber&) {
      multiplexer.get_directory().report_contested_volume(volume);
    });
  }

  void report_stalled_volume(VolumeId volume) override {
    post_call([volume](Multiplexer& multiplexer, Subscriber&) {
      multiplexer.get_directory().report_stalled_volume(volume);
    });
  }

  // SharedRoutes::collect_metrics has them.
  void collect_metrics(MetricList& /*metrics*/) const override {}

 private:
  void post_call(std::function<void(Multiplexer&, Subscriber&)> call) {
    routes_.post_(routes_.runtime_,
                  [&routes = routes_, zone = zone_, subscriber = subscriber_,
                   call = std::move(call)] { call(*routes.multiplexers_.at(zone), *subscriber); });
  }

  // Returns the function with which the shared thread runs `callback`.
  template <typename Callback>
  Callback store_callback(std::list<Callback>& callbacks, Callback callback) {
    const auto entry = callbacks.insert(callbacks.end(), std::move(callback));
    const auto run_callback = [&callbacks, entry](auto result) {
      const Callback stored_callback = std::move(*entry);
      callbacks.erase(entry);
      stored_callback(std::move(result));
    };
    return [subscriber = subscriber_, run_callback](auto result) {
      subscriber->post_event(run_callback, std::move(result));
    };
  }

  SharedRoutes& routes_;
  const std::string zone_;
  const std::shared_ptr<Subscriber> subscriber_;
  std::list<RouteCallback> lookups_;
  std::list<ListCallback> listings_;
};

SharedRoutes::SharedRoutes(Runtime& runtime, PostFunction post)
    : runtime_(runtime), post_(std::move(post)) {}

SharedRoutes::~SharedRoutes() = default;

std::unique_ptr<RouteSource> SharedRoutes::create_source(Runtime& client_runtime,
                                                         const ClientOptions& options,
                                                         RouteSource::Handlers handlers) {
  return std::make_unique<Proxy>(*this, client_runtime, options, std::move(handlers));
}

void SharedRoutes::collect_metrics(MetricList& metrics) const {
  for (const auto& [zone, multiplexer] : multiplexers_) {
    multiplexer->get_directory().collect_metrics(metrics);
  }
}

}  // namespace buddy

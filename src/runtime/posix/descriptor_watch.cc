#include "runtime/posix/descriptor_watch.h"

#include <cerrno>

#include "base/check.h"

namespace spindown {

Poller::Poller() : epoll_(epoll_create1(EPOLL_CLOEXEC)) { SPINDOWN_CHECK(epoll_.is_valid()); }

bool Poller::DispatchEvents(int timeout_ms) {
  if (events_.size() <= subscription_count_) events_.resize((2 * subscription_count_) + 1);
  int count = -1;
  // A process that was stopped gets EINTR, and must find its input before its timers fire.
  while (count < 0) {
    count = epoll_wait(epoll_.value(), events_.data(), events_.size(), timeout_ms);
    SPINDOWN_CHECK(count >= 0 || errno == EINTR);
  }
  for (int index = 0; index < count; ++index) {
    static_cast<DescriptorWatch*>(events_[index].data.ptr)->HandleEvents(events_[index].events);
  }
  return count > 0;
}

WaitQueue::Awaiter DescriptorWatch::WaitUntilReadable() {
  Subscribe(subscribed_events_ | EPOLLIN);
  return readers_.Wait();
}

WaitQueue& DescriptorWatch::SubscribeToOutput() {
  Subscribe(subscribed_events_ | EPOLLOUT);
  return writers_;
}

void DescriptorWatch::Stop() {
  Subscribe(0);
  descriptor_ = -1;
  readers_.NotifyAll();
  writers_.NotifyAll();
}

void DescriptorWatch::HandleEvents(uint32_t events) {
  if ((events & (EPOLLERR | EPOLLHUP)) != 0) events |= EPOLLIN | EPOLLOUT;
  uint32_t unawaited_events = 0;
  for (const auto& [event, waiters] : {std::pair(EPOLLIN, &readers_), {EPOLLOUT, &writers_}}) {
    if ((events & event) == 0) continue;
    if (waiters->empty()) unawaited_events |= event;
    waiters->NotifyAll();
  }
  Subscribe(subscribed_events_ & ~unawaited_events);
}

void DescriptorWatch::Subscribe(uint32_t events) {
  if (events == subscribed_events_) return;
  int operation = EPOLL_CTL_MOD;
  if (subscribed_events_ == 0) {
    operation = EPOLL_CTL_ADD;
    ++poller_.subscription_count_;
  } else if (events == 0) {
    operation = EPOLL_CTL_DEL;
    --poller_.subscription_count_;
  }
  epoll_event subscription{.events = events, .data = {.ptr = this}};
  SPINDOWN_CHECK(epoll_ctl(poller_.epoll_.value(), operation, descriptor_, &subscription) == 0);
  subscribed_events_ = events;
}

}  // namespace spindown

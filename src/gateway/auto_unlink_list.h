#pragma once

#include <boost/intrusive/list.hpp>

namespace spindown {

// The base class of an object that leaves its AutoUnlinkList on destruction.
using AutoUnlinkHook =
    boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

template <typename T>
using AutoUnlinkList = boost::intrusive::list<T, boost::intrusive::constant_time_size<false>>;

}  // namespace spindown

add_executable(log_loader main.cc)
target_link_libraries(log_loader PRIVATE spindown_etcd spindown_metadata spindown_posix
                                         spindown_rpc)

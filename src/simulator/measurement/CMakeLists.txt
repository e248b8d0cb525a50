spindown_add_module(measurement DEPENDS nlohmann_json::nlohmann_json spindown_contents
                                        spindown_workload)

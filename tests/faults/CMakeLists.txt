add_test(NAME protocol_model COMMAND ${PROJECT_SOURCE_DIR}/model/check.sh)
set_tests_properties(protocol_model PROPERTIES LABELS slow)

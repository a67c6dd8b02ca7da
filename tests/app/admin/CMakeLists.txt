add_component_test(admin tracksplit_admin tracksplit_etcd tracksplit_launcher PROPERTIES PROCESSORS 4 LABELS cluster)
add_dependencies(admin_test tracksplit)
target_compile_definitions(admin_test PRIVATE TRACKSPLIT_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")

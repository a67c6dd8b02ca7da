add_component_test(real_media tracksplit_launcher tracksplit_client tracksplit_test_clip
                   PROPERTIES PROCESSORS 4 LABELS fault_scenario)
add_dependencies(real_media_test tracksplit stage_programs)

# The build directory has the layout of an installation, so it also serves as CMAKE_PREFIX_PATH.
include(CMakePackageConfigHelpers)

set(package_directory ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/cmake/Heddle)
write_basic_package_version_file(${package_directory}/HeddleConfigVersion.cmake
  COMPATIBILITY SameMinorVersion)
foreach(module IN ITEMS cmake/HeddleConfig.cmake cmake/HeddleAddTest.cmake
                        cmake/HeddleInstrument.cmake ../cmake/HeddleFlags.cmake)
  configure_file(${module} ${package_directory} COPYONLY)
endforeach()

# The build directory has the layout of an installation, so it also serves as CMAKE_PREFIX_PATH.
include(CMakePackageConfigHelpers)

set(package_directory ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/cmake/Heddle)
write_basic_package_version_file(${package_directory}/HeddleConfigVersion.cmake
  COMPATIBILITY SameMinorVersion)
foreach(module IN ITEMS HeddleConfig.cmake HeddleAddTest.cmake HeddleInstrument.cmake
                        HeddleCopyTarget.cmake HeddleCopyLinkItems.cmake
                        HeddleWriteCorrections.cmake CopyDirectory/CMakeLists.txt)
  configure_file(cmake/${module} ${package_directory}/${module} COPYONLY)
endforeach()

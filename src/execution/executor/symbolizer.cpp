#include "execution/executor/symbolizer.h"

#include <fmt/core.h>

#include <algorithm>

#include "execution/program/shared_libraries.h"
#include "runtime_api/line_hashes.h"

namespace heddle {
namespace {

constexpr size_t kMaxCachedAddressCount = 50'000;
constexpr size_t kMaxStackDepth = 256;  // The runtime reports at most this many frames.

}  // namespace

// The test process supplies `loaded_path`, so it only selects among the manifest's files.
std::filesystem::path Symbolizer::get_module_path(const std::string& loaded_path) const {
  if (loaded_path.empty()) return image_.get_directory() / image_.get_executable_name();
  const std::string name = loaded_path.substr(loaded_path.rfind('/') + 1);
  const std::vector<ProgramFile>& libraries = image_.get_manifest().libraries;
  const auto library = std::ranges::find(libraries, name, &ProgramFile::name);
  if (library == libraries.end()) return {};
  return image_.get_directory() / ProgramImage::get_library_name(*library);
}

std::filesystem::path Symbolizer::find_module_file(uint64_t& address) const {
  for (const runtime_api::Module& module : modules_) {
    if (address < module.begin_address || address >= module.end_address) continue;
    address -= module.load_bias;
    return get_module_path(module.path);
  }
  return {};
}

std::vector<Frame> Symbolizer::resolve_address(uint64_t address) {
  const std::filesystem::path path = find_module_file(address);
  if (path.empty()) return {};
  const std::string name = path.filename();
  std::vector<Frame> frames = reader_.find_frames(path, address);
  for (Frame& frame : frames) {
    frame.module = name;
    frame.is_system = is_system_library(name) || is_system_header(frame.file);
    if (const SourceFile* file = find_source_file(frame))
      frame.directory_prefix = file->directory_prefix;
    if (frame.function.empty()) frame.function = fmt::format("{}+{:#x}", name, address);
  }
  return frames;
}

std::vector<Frame> Symbolizer::resolve_stack(const runtime_api::Stack& stack) {
  if (frames_by_address_.size() > kMaxCachedAddressCount) frames_by_address_.clear();
  std::vector<Frame> frames;
  for (const uint64_t address : std::span(stack).first(std::min(stack.size(), kMaxStackDepth))) {
    auto entry = frames_by_address_.find(address);
    if (entry == frames_by_address_.end()) {
      entry = frames_by_address_.emplace(address, resolve_address(address)).first;
    }
    frames.insert(frames.end(), entry->second.begin(), entry->second.end());
  }
  return frames;
}

std::string Symbolizer::find_symbol_name(uint64_t address) {
  uint64_t file_address = address;
  const std::filesystem::path path = find_module_file(file_address);
  if (path.empty()) return "";
  if (symbol_names_by_address_.size() > kMaxCachedAddressCount) symbol_names_by_address_.clear();
  if (!symbol_names_by_address_.contains(address)) {
    symbol_names_by_address_.emplace(address, reader_.find_symbol_name(path, file_address));
  }
  return symbol_names_by_address_.at(address);
}

// It reads all libraries of the manifest, since the loaded ones depend on the schedule.
const SourceFiles& Symbolizer::get_source_files() {
  if (!source_files_) {
    SourceFiles source_files;
    const auto add_module = [&](const std::string& name) {
      source_files.add_section(source_sections_.emplace_back(
          reader_.read_section(get_module_path(name), line_hashes::kSectionName)));
    };
    add_module("");
    for (const ProgramFile& library : image_.get_manifest().libraries) {
      if (!is_system_library(library.name)) add_module(library.name);
    }
    source_files_ = std::move(source_files);
  }
  return *source_files_;
}

const SourceFile* Symbolizer::find_source_file(const Frame& frame) {
  if (frame.is_system) return nullptr;
  return get_source_files().find_file(std::filesystem::path(frame.compilation_directory) /
                                      frame.file);
}

const std::string& Symbolizer::get_code_hash() {
  if (code_hash_.empty()) code_hash_ = get_source_files().compute_source_hash();
  if (code_hash_.empty()) {
    code_hash_ = image_.get_manifest().executable.hash;
    for (const ProgramFile& library : image_.get_manifest().libraries) {
      if (!is_system_library(library.name)) code_hash_ += library.hash;
    }
  }
  return code_hash_;
}

const Frame* find_user_frame(std::span<const Frame> frames) {
  const auto get_rank = [](const Frame& frame) {
    // An instruction that the optimizer has merged has a file but no line.
    if (!frame.is_system) return frame.file.empty() ? 2 : 0;
    if (frame.module == kRuntimeLibraryName) return 4;
    return frame.line > 0 ? 1 : 3;
  };
  return frames.empty() ? nullptr : &*std::ranges::min_element(frames, {}, get_rank);
}

std::string format_location(std::span<const Frame> frames) {
  const Frame* frame = find_user_frame(frames);
  if (frame == nullptr || is_system_library(frame->module)) return "";
  if (frame->line <= 0) return frame->function;
  return fmt::format("{}{}:{}", frame->directory_prefix,
                     frame->file.substr(frame->file.rfind('/') + 1), frame->line);
}

}  // namespace heddle

#include "execution/executor/symbolizer.h"

#include <fmt/core.h>

#include <algorithm>

#include "execution/program/shared_libraries.h"

namespace heddle {
namespace {

constexpr size_t kMaxCachedAddressCount = 50'000;
constexpr size_t kMaxStackDepth = 64;

// Only the headers of the compiler, its wrapper and the standard libraries. An installed
// third-party header may well be the code under test.
bool is_system_header(const std::string& path) {
  // A toolchain may have its own system root.
  static constexpr const char* kPathParts[] = {
      "/include/c++/",         "/include/x86_64-linux-gnu/c++/",
      "/usr/include/stdlib.h", "/usr/include/x86_64-linux-gnu/bits/",
      "/usr/include/bits/",    "/lib/gcc/",
      "/lib/heddle/",          "/heddle_builtins.h"};
  const auto is_in_path = [&](const char* part) { return path.find(part) != std::string::npos; };
  return path.starts_with("/usr/lib/") || std::ranges::any_of(kPathParts, is_in_path);
}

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

Symbolizer::ModuleFile* Symbolizer::find_module_file(uint64_t& address) {
  for (const runtime_api::Module& module : modules_) {
    if (address < module.begin_address || address >= module.end_address) continue;
    const std::filesystem::path path = get_module_path(module.path);
    if (path.empty()) return nullptr;
    address -= module.load_bias;
    return &files_.try_emplace(path, path).first->second;
  }
  return nullptr;
}

std::vector<Frame> Symbolizer::resolve_address(uint64_t address) {
  ModuleFile* module = find_module_file(address);
  if (module == nullptr) return {};
  std::vector<Frame> frames = module->debug_info.find_frames(address);
  for (Frame& frame : frames) {
    frame.module = module->name;
    frame.is_system = is_system_library(module->name) || is_system_header(frame.file);
    if (frame.function.empty()) frame.function = fmt::format("{}+{:#x}", module->name, address);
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
  const ModuleFile* module = find_module_file(address);
  const ElfSymbol* symbol = module != nullptr ? module->file.find_symbol(address) : nullptr;
  if (symbol == nullptr) return "";
  std::string name = demangle_name(symbol->name);
  if (address != symbol->address) name += fmt::format("+{}", address - symbol->address);
  return name;
}

const Frame* find_user_frame(std::span<const Frame> frames) {
  const auto get_rank = [](const Frame& frame) {
    if (!frame.is_system) return frame.line > 0 ? 0 : 2;
    if (frame.module == kRuntimeLibraryName) return 4;
    return frame.line > 0 ? 1 : 3;
  };
  return frames.empty() ? nullptr : &*std::ranges::min_element(frames, {}, get_rank);
}

std::string format_location(std::span<const Frame> frames) {
  const Frame* frame = find_user_frame(frames);
  if (frame == nullptr || is_system_library(frame->module)) return "";
  if (frame->line <= 0) return frame->function;
  return fmt::format("{}:{}", frame->file.substr(frame->file.rfind('/') + 1), frame->line);
}

}  // namespace heddle

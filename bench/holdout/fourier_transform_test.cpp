// Asynchronous tasks compute the fast Fourier transform of each channel. Finally each result is
// compared with the definition of the transform, which takes quadratic time.
// Usage: fourier_transform_test CHANNELS SAMPLES_PER_CHANNEL (a power of 2)
#include <cassert>
#include <complex>
#include <future>
#include <numbers>
#include <string>
#include <vector>

namespace {

using Signal = std::vector<std::complex<double>>;

// Transforms every `stride`th element of `signal`, starting at `offset`.
Signal transform_signal(const Signal& signal, const Signal& roots, size_t offset, size_t stride) {
  if (stride == signal.size()) return {signal[offset]};
  const Signal even = transform_signal(signal, roots, offset, 2 * stride);
  const Signal odd = transform_signal(signal, roots, offset + stride, 2 * stride);
  Signal spectrum(2 * even.size());
  for (size_t index = 0; index < even.size(); ++index) {
    const std::complex<double> term = roots[index * stride] * odd[index];
    spectrum[index] = even[index] + term;
    spectrum[index + even.size()] = even[index] - term;
  }
  return spectrum;
}

void verify_spectrum(const Signal& signal, const Signal& roots, const Signal& spectrum) {
  for (size_t frequency = 0; frequency < signal.size(); ++frequency) {
    std::complex<double> expected;
    for (size_t index = 0; index < signal.size(); ++index) {
      expected += signal[index] * roots[frequency * index % roots.size()];
    }
    assert(std::abs(spectrum[frequency] - expected) < 1e-6);
  }
}

}  // namespace

int main(int argc, char** argv) {
  assert(argc == 3);
  const size_t channel_count = std::stoi(argv[1]);
  const int sample_count = std::stoi(argv[2]);

  Signal roots;
  std::vector<Signal> channels(channel_count);
  for (int index = 0; index < sample_count; ++index) {
    roots.push_back(std::polar(1.0, -2 * std::numbers::pi * index / sample_count));
    for (int period = 3; Signal & channel : channels) channel.emplace_back(index % period++);
  }

  std::vector<std::future<Signal>> futures;
  for (const Signal& channel : channels) {
    futures.push_back(
        std::async(std::launch::async, [&] { return transform_signal(channel, roots, 0, 1); }));
  }
  std::vector<Signal> spectra;
  for (std::future<Signal>& future : futures) spectra.push_back(future.get());

  for (size_t index = 0; index < channel_count; ++index) {
    verify_spectrum(channels[index], roots, spectra[index]);
  }
}

// One thread per disk writes RAID 6 stripes in phases that a barrier separates. In each stripe, two
// data shards are then rebuilt from the other shards and must equal the originals.
#include <array>
#include <barrier>
#include <string>
#include <vector>

#include "storage/rows.h"

using namespace storage;

// Arithmetic in GF(2^8) with the polynomial 0x11d and the generator 2.
class GaloisField {
 public:
  GaloisField() {
    unsigned value = 1;
    for (size_t exponent = 0; exponent < 255; ++exponent) {
      powers_[exponent] = powers_[exponent + 255] = value;
      logarithms_[value] = exponent;
      value = (value << 1) ^ (value & 0x80 ? 0x11d : 0);
    }
  }

  uint8_t get_power(size_t exponent) const { return powers_[exponent]; }
  uint8_t get_inverse(uint8_t value) const { return powers_[255 - logarithms_[value]]; }

  // Adds `factor` times `input` to `output`. `factor` is not 0.
  void add_multiple(std::string& output, uint8_t factor, const std::string& input) const {
    std::array<uint8_t, 256> products{};
    for (size_t value = 1; value < products.size(); ++value) {
      products[value] = powers_[logarithms_[value] + logarithms_[factor]];
    }
    output.resize(input.size());
    for (size_t index = 0; index < input.size(); ++index) {
      output[index] ^= products[static_cast<uint8_t>(input[index])];
    }
  }

 private:
  std::array<uint8_t, 510> powers_{};
  std::array<uint8_t, 256> logarithms_{};
};

// Parity shard j is the sum over i of 2^(i * j) times data shard i.
struct Stripe {
  std::vector<std::string> data;
  std::array<std::string, 2> parity;
};

static std::string compute_parity(const GaloisField& field, const Stripe& stripe,
                                  size_t parity_index) {
  std::string parity;
  for (size_t disk = 0; disk < stripe.data.size(); ++disk) {
    field.add_multiple(parity, field.get_power(disk * parity_index), stripe.data[disk]);
  }
  return parity;
}

// Computes the data shard of `failed_disk` without reading it or that of `other_failed_disk`.
static std::string rebuild_shard(const GaloisField& field, const Stripe& stripe, size_t failed_disk,
                                 size_t other_failed_disk) {
  const uint8_t other_factor = field.get_power(other_failed_disk);
  std::string syndrome = stripe.parity[1];
  field.add_multiple(syndrome, other_factor, stripe.parity[0]);
  for (size_t disk = 0; disk < stripe.data.size(); ++disk) {
    if (disk == failed_disk || disk == other_failed_disk) continue;
    field.add_multiple(syndrome, field.get_power(disk) ^ other_factor, stripe.data[disk]);
  }
  std::string shard;
  field.add_multiple(shard, field.get_inverse(field.get_power(failed_disk) ^ other_factor),
                     syndrome);
  return shard;
}

int main(int argc, char** argv) {
  size_t data_disk_count = 2;
  size_t stripe_count = 1;
  size_t shard_kib = 1;
  parse_options(argc, argv,
                {{"--data-disks", &data_disk_count},
                 {"--stripes", &stripe_count},
                 {"--shard-kib", &shard_kib}});
  if (data_disk_count < 2 || data_disk_count > 255) {
    std::fprintf(stderr, "--data-disks is %zu; use a value from 2 to 255\n", data_disk_count);
    return 2;
  }

  const GaloisField field;
  std::vector<Stripe> stripes(stripe_count);
  for (Stripe& stripe : stripes) stripe.data.resize(data_disk_count);
  std::barrier phase_barrier(data_disk_count + 2);
  run_threads(data_disk_count + 2, [&](size_t disk) {
    for (size_t index = 0; index < stripe_count; ++index) {
      Stripe& stripe = stripes[index];
      if (disk < data_disk_count) {
        stripe.data[disk] = generate_value(generate_key(index, disk), shard_kib * 1024);
      }
      phase_barrier.arrive_and_wait();
      if (disk >= data_disk_count) {
        const size_t parity_index = disk - data_disk_count;
        stripe.parity[parity_index] = compute_parity(field, stripe, parity_index);
      }
      phase_barrier.arrive_and_wait();
      const size_t first = index % data_disk_count;
      const size_t second = (index + 1) % data_disk_count;
      if (disk == first || disk == second) {
        assert(rebuild_shard(field, stripe, disk, first + second - disk) == stripe.data[disk]);
      }
    }
  });
}

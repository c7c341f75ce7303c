// Correct: each iteration uses `value` only inside its scope.
static int* targets[2];
static int fallback;
int main(int argc, char** argv) {
  int sum = 0, index = argc / 100 & 1;
  targets[1] = &fallback;
  for (int round = 0; round < 2; ++round) {
    int value;
    targets[0] = &value;
    *targets[index] = round;
    sum += value;
  }
  return sum - 1;
}

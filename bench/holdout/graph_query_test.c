// Builds the adjacency arrays of an undirected graph. Threads then count the two-edge walks between
// pairs of vertices, which must be equal in both directions.
// Usage: graph_query_test THREADS QUERIES EDGES
#include <assert.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdlib.h>

enum { kVertexCount = 20000, kMaxThreadCount = 64 };

typedef struct {
  int source;
  int target;
} Edge;

static Edge* edges;
static int first_edge_indexes[kVertexCount + 1];
static int query_count;
static atomic_int next_query;
static pthread_mutex_t result_mutex = PTHREAD_MUTEX_INITIALIZER;
static int answered_count;

static int compare_edges(const void* left_pointer, const void* right_pointer) {
  const Edge* left = left_pointer;
  const Edge* right = right_pointer;
  return left->source != right->source ? left->source - right->source
                                       : left->target - right->target;
}

static void build_graph(int edge_count) {
  unsigned seed = 1;
  edges = calloc(edge_count, 2 * sizeof *edges);
  assert(edges != NULL);
  for (int index = 0; index < edge_count; ++index) {
    const int source = rand_r(&seed) % kVertexCount;
    const int target = rand_r(&seed) % kVertexCount;
    edges[index] = (Edge){source, target};
    edges[edge_count + index] = (Edge){target, source};
  }
  qsort(edges, 2 * edge_count, sizeof *edges, compare_edges);
  for (int index = 0; index < 2 * edge_count; ++index)
    ++first_edge_indexes[edges[index].source + 1];
  for (int vertex = 0; vertex < kVertexCount; ++vertex) {
    first_edge_indexes[vertex + 1] += first_edge_indexes[vertex];
  }
}

static int count_walks(int source, int target) {
  int walk_count = 0;
  for (int first = first_edge_indexes[source]; first < first_edge_indexes[source + 1]; ++first) {
    const int middle = edges[first].target;
    for (int next = first_edge_indexes[middle]; next < first_edge_indexes[middle + 1]; ++next) {
      walk_count += edges[next].target == target;
    }
  }
  return walk_count;
}

static void* answer_queries(void* argument) {
  int local_count = 0;
  for (int query = next_query++; query < query_count; query = next_query++) {
    const int source = query % kVertexCount;
    const int target = kVertexCount - 1 - source;
    assert(count_walks(source, target) == count_walks(target, source));
    const int degree = first_edge_indexes[source + 1] - first_edge_indexes[source];
    assert(count_walks(source, source) >= degree);
    ++local_count;
  }
  pthread_mutex_lock(&result_mutex);
  answered_count += local_count;
  pthread_mutex_unlock(&result_mutex);
  return argument;
}

int main(int argc, char** argv) {
  assert(argc == 4);
  const int thread_count = atoi(argv[1]);
  assert(thread_count <= kMaxThreadCount);
  query_count = atoi(argv[2]);
  build_graph(atoi(argv[3]));

  pthread_t threads[kMaxThreadCount];
  for (int index = 0; index < thread_count; ++index) {
    if (pthread_create(&threads[index], NULL, answer_queries, NULL) != 0) abort();
  }
  for (int index = 0; index < thread_count; ++index) pthread_join(threads[index], NULL);
  assert(answered_count == query_count);
  free(edges);
}

// Any bytes from a client, on either port of a simulated cluster, must get an answer or a closed connection.
// The first byte chooses the port, and how the rest is cut into packets.

#include "catalog/replication/client.h"
#include "node/node.h"
#include "server/http/port.h"
#include "server/pg/port.h"
#include "sim_runtime/world.h"

namespace millrace::server {
namespace {

class ScriptedSocket final : public Socket {
 public:
  ScriptedSocket(std::string_view input, size_t packet_bytes) : input_(input), packet_bytes_(packet_bytes) {}

  Channel channel() const override { return {.from_loopback = true}; }
  // Not at once, or most kinds of statement would be refused.
  bool hung_up() override { return ++polls_ > 8; }
  bool has_sent_within(Duration) override { return true; }
  Instant input_arrived_at() const override { return {}; }
  void refuse_if_given_up() override {}
  Task<bool> starts_with_tls(Instant) override { co_return false; }
  Task<> accept_tls(TlsContext, Instant) override { co_return; }
  Task<> close_gently(uint64_t /*announced_bytes*/) override { co_return; }
  void set_idle(bool) override {}
  std::optional<Instant> idle_since() const override { return std::nullopt; }
  void hang_up() override { input_ = {}; }

  Task<bool> read(Buffer& out, size_t, Instant) override {
    if (input_.empty()) throw Disconnected();
    const std::string_view packet = input_.substr(0, packet_bytes_);
    input_.remove_prefix(packet.size());
    out.append(packet);
    co_return true;
  }

  // Hangs up after a while, as a subscription has no end.
  Task<> write(std::vector<std::string_view> pieces) override {
    for (const std::string_view piece : pieces) written_ += piece;
    if (++writes_ > 20 || written_.size() > 200'000) throw Disconnected();
    co_return;
  }

 private:
  std::string_view input_;
  size_t packet_bytes_;
  size_t writes_ = 0;
  size_t polls_ = 0;
  std::string written_;
};

class Cluster {
 public:
  Cluster() {
    const std::vector<Address> addresses = {"a:1", "b:1", "c:1"};
    node::Node* node = nullptr;
    for (const Address& address : addresses) {
      sim::Machine& machine = world_.add_node(address);
      node = &machine.emplace<node::Node>(machine.runtime(), node::Options{.catalog = {.join = addresses}});
    }
    or_throw(world_.run(catalog::found_cluster(node->rpc, {addresses})));
    world_.run_until([&] { return node->ready(); });
    services_.emplace(node->rpc.runtime(), node->catalog, node->feeds, node->windows, node->queries,
                      [] { return true; });
    sql_.emplace(*services_, nullptr, SIZE_MAX);
    http_.emplace(*services_, nullptr);

    query::Session session(node->queries, "millrace");
    for (const query::Statement& statement : query::Statement::parse(
             "CREATE TABLE t (k int, ts timestamptz, n numeric(9,3), x jsonb, PRIMARY KEY (k, ts)) "
             "WITH (event_time = 'ts', partitions = 1, open_column = 'x');"
             "CREATE MATERIALIZED VIEW v AS SELECT window_end, sum(n) FROM TUMBLE(t, ts, INTERVAL '1 hour') "
             "GROUP BY 1")) {
      world_.run(session.execute(statement));
    }
  }

  void serve(uint8_t choice, std::string_view input) {
    ScriptedSocket socket(input, 1 + choice / 2);
    try {
      world_.run(choice % 2 == 0 ? sql_->serve(socket) : http_->serve(socket));
    } catch (const Disconnected&) {
      return;
    } catch (const Error& error) {
      invariant(error.is(sqlstate::kCancelled), "only a long wait ends a connection with an Error");
    }
  }

 private:
  sim::World world_;
  std::optional<Services> services_;
  std::optional<pg::Port> sql_;
  std::optional<http::Port> http_;
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  // Inputs may drop the table or add users, so the cluster is renewed now and then.
  static std::unique_ptr<Cluster> cluster;
  static size_t runs = 0;
  if (runs++ % 1000 == 0) cluster = std::make_unique<Cluster>();
  if (size > 0) cluster->serve(data[0], {reinterpret_cast<const char*>(data) + 1, size - 1});
  return 0;
}

}  // namespace millrace::server

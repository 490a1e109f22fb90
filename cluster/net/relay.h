// The relay's loop: one thread that gives a Node its clock, its connections and etcd.
#pragma once

#include <list>

#include "net/connection.h"
#include "net/etcd.h"
#include "protocol/node.h"

namespace wharf::cluster {

struct RelayOptions {
  Name name;
  std::string listen;  // an address
  std::string database;
  std::string page_format;
  std::string key_file;
  EtcdOptions etcd;
  Settings settings;
  std::function<void(const std::string& line)> log;
};

class Relay {
 public:
  // Throws Refused for a bad option. From now on the process ignores SIGPIPE.
  Relay(RelayOptions options, Engine& engine);

  // Waits for something to happen, for one tick at most, and deals with it. Trouble with a peer or with etcd is
  // logged and tried again. Whatever else the engine throws is passed on, and the relay must then be destroyed.
  void turn();
  // Ends that wait, or the next. Any thread may call this, and one should whenever the engine has changed.
  void ring();

  const Node& node() const { return node_; }

 private:
  struct Link {
    Connection connection;
    Name peer;  // empty until a stranger has greeted
    Time made_at;
    bool has_greeted = false;  // and so the node knows of it
    bool is_ready = true;
    bool is_closed = false;
  };

  void wait();
  void accept();
  void dial_peers();
  void add_link(Descriptor socket, const Name& peer);
  void read(Link& link);
  void carry_out(const Output& output);
  Link* link_to(const Name& peer);
  void attempt(Link& link, const std::function<void()>& work);
  void close(Link& link);
  void log(std::string line);

  RelayOptions options_;
  TlsContext tls_;
  Etcd etcd_;
  Descriptor listener_;
  Descriptor bell_;
  Node node_;  // made last, so that a second relay that cannot listen does not stop the first one's writers
  std::list<Link> links_;
  bool has_callers_ = false;
  Time accept_at_{};
  Time dial_at_{};
  std::set<std::string> logged_;  // lately, and so not again
  Time forget_logged_at_{};
};

}  // namespace wharf::cluster

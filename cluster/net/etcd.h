// One cluster's record in etcd, through etcd's JSON gateway. Only transactions are used: no locks and no leases.
#pragma once

#include <curl/curl.h>
#include <poll.h>

#include <functional>
#include <list>
#include <memory>

#include "net/url_host.h"
#include "protocol/context.h"

namespace wharf::cluster {

struct EtcdOptions {
  std::vector<std::string> endpoints;  // URLs; after a failure, the next is tried
  // For https: the authority that signed etcd's certificate, and this node's own certificate and key, as PEM files.
  std::string authority_file;
  std::string certificate_file;
  std::string key_file;
  std::chrono::milliseconds timeout{1000};
};

class Etcd {
 public:
  // The record's key is "/wharf/" and the database's id.
  Etcd(EtcdOptions options, const std::string& database);
  Etcd(const Etcd&) = delete;
  Etcd& operator=(const Etcd&) = delete;

  // For the relay, which has one request under way at most. `take_answer` carries it forward without blocking.
  //
  // A member of etcd that has frozen answers nothing, and the others lose what they pass on to it. So a request with no
  // answer is soon sent to the next endpoint too, and the first answer counts. A change is stored at most once, but that
  // answer may then say that it was not.
  void start(const EtcdRequest& request);
  std::optional<EtcdAnswer> take_answer();
  bool is_asking() const { return !attempts_.empty(); }
  // Sleeps until the request, or one of the `others`, needs attention.
  void wait(std::span<pollfd> others, Time timeout);

  // For the operator. These wait for the answer, and throw Refused.
  std::optional<StoredRecord> find() { return ask_each().stored; }
  StoredRecord read();
  void create(const Record& record);
  // Calls `change` again if somebody else has changed the record meanwhile.
  void update(const std::function<void(Record&)>& change);
  void remove();

 private:
  using Easy = std::unique_ptr<CURL, decltype(&curl_easy_cleanup)>;
  using Clock = std::chrono::steady_clock;

  // One sending of the request.
  struct Attempt {
    Attempt(Etcd& etcd, size_t to_endpoint);
    Attempt(const Attempt&) = delete;
    Attempt& operator=(const Attempt&) = delete;
    ~Attempt() { curl_multi_remove_handle(multi, easy.get()); }

    CURLM* multi;
    size_t endpoint;
    std::string reply;
    std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> rule{nullptr, curl_slist_free_all};
    Easy easy;
  };

  void post(std::string transaction, Clock::time_point awaits_look_up_until);
  EtcdAnswer ask(std::string transaction);
  EtcdAnswer ask_each();
  bool store(const Record& record, uint64_t revision);
  EtcdAnswer answer_to(const Attempt& attempt, CURLcode result);

  EtcdOptions options_;
  std::string key_;
  std::vector<UrlHost> hosts_;  // one for each endpoint
  size_t endpoint_ = 0;
  std::string transaction_;
  std::unique_ptr<CURLM, decltype(&curl_multi_cleanup)> multi_;
  Easy easy_;  // which each attempt copies
  std::list<Attempt> attempts_;
  Clock::time_point repeat_at_;
};

}  // namespace wharf::cluster

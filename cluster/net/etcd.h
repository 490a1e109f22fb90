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
  std::chrono::milliseconds timeout{8000};  // etcd allows itself 7 s
  std::string login_file{};  // USER:PASSWORD, for an etcd that has users. It is read for each login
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
  // answer is soon sent to the next member too, and the first answer counts. A change is stored at most once, but that
  // answer may then say that it was not.
  //
  // A member that was rebuilt may be a cluster of its own, with no record or an old one. So the first read is a survey, which
  // asks every member. So is the request after an answer that does not fit the earlier ones, and it then changes nothing.
  // Surveys go on for as long as they find only an outdated record, and now and then while most members do not answer.
  void start(const EtcdRequest& request);
  std::optional<EtcdAnswer> take_answer();
  bool is_asking() const { return !attempts_.empty(); }
  // Sleeps until the request, or one of the `others`, needs attention.
  void wait(std::span<pollfd> others, Time timeout);

  // For the operator. These wait for the answer, and throw Refused.
  std::optional<StoredRecord> find() { return ask_each().stored; }
  StoredRecord read();
  void check_takes_changes();  // of the member that last answered. It changes nothing
  void create(const Record& record);
  // Calls `change` again if somebody else has changed the record meanwhile.
  void update(const std::function<void(Record&)>& change);
  void remove();

 private:
  using Easy = std::unique_ptr<CURL, decltype(&curl_easy_cleanup)>;
  using Clock = std::chrono::steady_clock;

  // Each address of an endpoint's name may be another member.
  struct Route {
    size_t endpoint = 0;
    std::string address;  // empty if the URL has a number, or its name has not been found
    auto operator<=>(const Route&) const = default;  // NOLINT(modernize-use-nullptr)
  };

  // The connection that an answer came on.
  struct Passage {
    Route route;
    long local_port = 0;
    bool was_reused = false;
    time_t date = -1;  // by etcd's clock, in whole seconds
  };

  struct Reply {
    EtcdAnswer answer;
    std::string cluster;  // etcd's id for its own
    Passage passage;
  };

  // One sending of the request, with a login before it if there is no token, or if etcd has refused the token.
  struct Attempt {
    Attempt(Etcd& etcd, Route to);
    Attempt(const Attempt&) = delete;
    Attempt& operator=(const Attempt&) = delete;
    ~Attempt() { curl_multi_remove_handle(multi, easy.get()); }

    void send(Etcd& etcd, bool logs_in);
    bool try_go_on(Etcd& etcd, CURLcode result);  // false once it has its answer

    CURLM* multi;
    Route route;
    Clock::time_point sent_at = Clock::now();
    std::string reply;
    bool is_logging_in = false;
    bool has_logged_in = false;
    bool has_ended = false;
    std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers{nullptr, curl_slist_free_all};
    std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> rule{nullptr, curl_slist_free_all};
    Easy easy;
  };

  struct Survey {
    std::vector<Route> routes;
    std::map<Route, Reply> replies;
    Clock::time_point ends_at = Clock::time_point::max();

    bool has_heard(const Route& route) const;  // of a record, or that there is none
  };

  std::vector<Route> routes();
  Route route_after(const Route& route);
  void post(std::string transaction, bool surveys, Clock::time_point awaits_look_up_until);
  void repeat();
  bool try_repeat_to(const Route& route);
  void plan_repeat();
  EtcdAnswer await_answer();
  EtcdAnswer ask(std::string transaction);
  EtcdAnswer ask_each();
  bool store(const Record& record, uint64_t revision);
  Reply reply_to(const Attempt& attempt, CURLcode result) const;
  static Passage passage_of(const Attempt& attempt);
  EtcdAnswer judge(const Route& route, Reply reply);
  EtcdAnswer trust(const Route& route, const Reply& reply);
  std::optional<EtcdAnswer> conclude(Survey& survey);
  bool is_absent_from_most(const Survey& survey) const;

  EtcdOptions options_;
  std::string key_;
  std::vector<UrlHost> hosts_;  // one for each endpoint
  Route route_;                 // which is asked first
  std::string cluster_;         // of the last record that was trusted
  uint64_t revision_ = 0;       // likewise
  Passage passage_;             // likewise, unless a request has failed since
  uint64_t term_max_ = 0;       // of all those records
  uint64_t runs_max_ = 0;
  bool needs_survey_ = false;
  Clock::time_point survey_at_ = Clock::time_point::max();
  bool tests_room_ = false;  // the request fails if etcd could store no change
  Clock::time_point test_room_at_;
  std::optional<Survey> survey_;  // if the request is one
  std::string transaction_;
  std::string login_;                 // the last that its file had, as etcd takes it
  std::optional<std::string> token_;  // empty if etcd needs none
  std::unique_ptr<CURLM, decltype(&curl_multi_cleanup)> multi_;
  Easy easy_;  // which each attempt copies
  std::list<Attempt> attempts_;
  Clock::time_point repeat_at_;
  Clock::duration answer_time_{};  // of the last record
};

}  // namespace wharf::cluster

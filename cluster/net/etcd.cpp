#include "net/etcd.h"

#include <openssl/evp.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "net/record_json.h"

namespace wharf::cluster {
namespace {

using Json = nlohmann::json;

constexpr size_t reply_bytes_max = 1 << 20;
constexpr size_t quoted_bytes_max = 200;
constexpr std::string_view token_header = "Authorization: ";
constexpr std::chrono::milliseconds repeat_gap{100};
constexpr std::chrono::seconds straggler_wait{1};
constexpr std::chrono::seconds survey_gap{5};
constexpr std::chrono::seconds room_test_gap{2};
constexpr std::chrono::minutes look_up_time_max{1};

std::string recode(decltype(EVP_EncodeBlock) code, const std::string& from) {
  std::string to(2 * from.size() + 4, '\0');
  const int size = code(reinterpret_cast<unsigned char*>(to.data()),
                        reinterpret_cast<const unsigned char*>(from.data()), static_cast<int>(from.size()));
  if (size < 0) throw Refused("its answer is not in base 64");
  to.resize(size);
  return to;
}

std::string to_base64(const std::string& text) {
  return recode(EVP_EncodeBlock, text);
}

std::string from_base64(const std::string& coded) {
  std::string text = recode(EVP_DecodeBlock, coded);
  text.erase(text.find_last_not_of('\0') + 1);  // OpenSSL decodes the padding too
  return text;
}

// Before release 0.8, the removed hosts were the members of a second record, under this key. Each read adds them to the record,
// and the first change deletes that key in the same step.
constexpr const char* old_removals = "/removed";

Json request_for(const char* kind, const std::string& key) {
  return {{kind, {{"key", to_base64(key)}}}};
}

// Either branch ends with the same two reads. A transaction that only reads is as linearizable as any other.
std::string transaction_for(const EtcdRequest& request, const std::string& key, bool tests_room = false) {
  Json transaction;
  const auto read_in = [&](const char* branch) {
    for (const std::string& each : {key, key + old_removals})
      transaction[branch].push_back(request_for("request_range", each));
  };
  if (request.change) {
    Json put = request_for("request_put", key);
    put["request_put"]["value"] = to_base64(encode_record(*request.change));
    transaction["compare"].push_back(
        {{"key", to_base64(key)}, {"target", "MOD"}, {"mod_revision", std::to_string(request.revision)}});
    transaction["success"].push_back(put);
    transaction["success"].push_back(request_for("request_delete_range", key + old_removals));
    read_in("failure");
  } else if (tests_room) {
    // With nothing to compare, this branch is never taken. An etcd that is out of space refuses it all the same.
    transaction["failure"].push_back(request_for("request_put", key + "/room"));
  }
  read_in("success");
  return transaction.dump();
}

std::optional<StoredRecord> record_in(const Json& response) {
  const Json& range = response.at("response_range");
  if (!range.contains("kvs")) return std::nullopt;
  const Json& found = range.at("kvs").at(0);
  return StoredRecord{decode_record(from_base64(found.at("value"))),
                      Json::parse(found.at("mod_revision").get<std::string>())};
}

EtcdAnswer parse_answer(const Json& json, const std::string& key) {
  const Json& responses = json.at("responses");
  const size_t reads_at = std::max<size_t>(responses.size(), 2) - 2;
  std::optional<StoredRecord> stored = record_in(responses.at(reads_at));
  if (!stored)
    return {.failure = "etcd has no record " + key + "; the cluster has not been founded there",
            .is_absent = true};
  if (const std::optional<StoredRecord> removals = record_in(responses.at(reads_at + 1))) {
    for (const auto& [name, member] : removals->record.peers) {
      if (!removals->record.voters.contains(name)) stored->record.removed.insert(name);
    }
  }
  return {std::move(stored), responses.at(0).contains("response_put")};
}

std::optional<std::string> login_in(const std::string& file) {
  std::string line;
  std::getline(std::ifstream(file), line);
  if (line.ends_with('\r')) line.pop_back();
  const size_t colon = line.find(':');
  if (colon == std::string::npos) return std::nullopt;
  return Json{{"name", line.substr(0, colon)}, {"password", line.substr(colon + 1)}}.dump(
      -1, ' ', false, Json::error_handler_t::replace);
}

std::string text_in(const std::string& reply, const char* field) {
  const Json json = Json::parse(reply, nullptr, false);
  return json.contains(field) && json[field].is_string() ? json[field].get<std::string>() : "";
}

// etcd has then not carried out the request.
bool asks_for_login(const std::string& reply) {
  return std::ranges::any_of(
      std::array{"user name is empty", "invalid auth token", "revision of auth store is old"},
      [&](const char* text) { return reply.find(text) != std::string::npos; });
}

size_t collect(char* bytes, size_t /*one*/, size_t size, void* reply) {
  auto& text = *static_cast<std::string*>(reply);
  if (text.size() + size > reply_bytes_max) return 0;
  text.append(bytes, size);
  return size;
}

int refuse_look_up(void* /*resolver*/, void* /*reserved*/, void* /*given*/) {
  return 1;
}

void require(CURLMcode result) {
  if (result != CURLM_OK)
    throw std::runtime_error(std::string("libcurl failed: ") + curl_multi_strerror(result));
}

void set(CURL* easy, CURLoption option, auto value) {
  const CURLcode result = curl_easy_setopt(easy, option, value);
  if (result != CURLE_OK)
    throw std::runtime_error(std::string("libcurl failed: ") + curl_easy_strerror(result));
}

}  // namespace

Etcd::Etcd(EtcdOptions options, const std::string& database)
    : options_(std::move(options)),
      key_("/wharf/" + database),
      multi_(curl_multi_init(), curl_multi_cleanup),
      easy_(curl_easy_init(), curl_easy_cleanup) {
  if (!multi_ || !easy_) throw std::bad_alloc();
  if (options_.endpoints.empty()) throw Refused("no URL is given for etcd");
  for (const std::string& url : options_.endpoints) {
    if (!url.starts_with("http://") && !url.starts_with("https://"))
      throw Refused("etcd's URL '" + without_password(url) + "' starts with neither http:// nor https://");
    hosts_.emplace_back(url);
  }
  if (!options_.login_file.empty() && (login_ = login_in(options_.login_file).value_or("")).empty())
    throw Refused(options_.login_file + " cannot be read, or has no line USER:PASSWORD for etcd");
  CURL* easy = easy_.get();
  set(easy, CURLOPT_NOSIGNAL, 1L);
  set(easy, CURLOPT_PROXY, "");  // elections must not depend on whatever proxy the environment names
  set(easy, CURLOPT_TIMEOUT_MS, static_cast<long>(options_.timeout.count()));
  // With HTTP/2, every repeat would share a connection that has gone dead.
  set(easy, CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
  set(easy, CURLOPT_CA_CACHE_TIMEOUT, 0L);  // each new connection reads the authority's file as it is then
  set(easy, CURLOPT_WRITEFUNCTION, collect);
  if (!options_.authority_file.empty()) set(easy, CURLOPT_CAINFO, options_.authority_file.c_str());
  if (!options_.authority_file.empty()) set(easy, CURLOPT_CAPATH, nullptr);
  if (!options_.certificate_file.empty()) set(easy, CURLOPT_SSLCERT, options_.certificate_file.c_str());
  if (!options_.key_file.empty()) set(easy, CURLOPT_SSLKEY, options_.key_file.c_str());
}

Etcd::Attempt::Attempt(Etcd& etcd, Route to)
    : multi(etcd.multi_.get()),
      route(std::move(to)),
      easy(curl_easy_duphandle(etcd.easy_.get()), curl_easy_cleanup) {
  if (!easy) throw std::bad_alloc();
  set(easy.get(), CURLOPT_WRITEDATA, &reply);
  if (!route.address.empty()) {
    rule.reset(curl_slist_append(nullptr, ("::" + route.address + ":").c_str()));
    if (!rule) throw std::bad_alloc();
    set(easy.get(), CURLOPT_CONNECT_TO, rule.get());
  } else if (etcd.hosts_[route.endpoint].is_a_name()) {
    set(easy.get(), CURLOPT_RESOLVER_START_FUNCTION, refuse_look_up);
  }
  send(etcd, !etcd.login_.empty() && !etcd.token_);
}

void Etcd::Attempt::send(Etcd& etcd, bool logs_in) {
  is_logging_in = logs_in;
  has_logged_in |= logs_in;
  if (logs_in)
    etcd.login_ = login_in(etcd.options_.login_file).value_or(etcd.login_);  // it may be half written
  const std::string token = logs_in ? "" : etcd.token_.value_or("");
  headers.reset(token.empty() ? nullptr
                              : curl_slist_append(nullptr, (std::string(token_header) + token).c_str()));
  const std::string& url = etcd.options_.endpoints[route.endpoint];
  set(easy.get(), CURLOPT_URL,
      (url + (url.ends_with('/') ? "" : "/") + (logs_in ? "v3/auth/authenticate" : "v3/kv/txn")).c_str());
  set(easy.get(), CURLOPT_HTTPHEADER, headers.get());
  set(easy.get(), CURLOPT_FRESH_CONNECT,
      logs_in ? 1L : 0L);  // it is not repeated, and an old one may be dead
  set(easy.get(), CURLOPT_COPYPOSTFIELDS, (logs_in ? etcd.login_ : etcd.transaction_).c_str());
  reply.clear();
  require(curl_multi_add_handle(multi, easy.get()));
}

bool Etcd::Attempt::try_go_on(Etcd& etcd, CURLcode result) {
  if (result != CURLE_OK || etcd.login_.empty()) return false;
  if (is_logging_in) {
    const std::string token = text_in(reply, "token");
    if (token.empty() && reply.find("authentication is not enabled") == std::string::npos) return false;
    etcd.token_ = token;
  } else if (has_logged_in || !asks_for_login(reply)) {
    return false;
  }
  require(curl_multi_remove_handle(multi, easy.get()));
  send(etcd, !is_logging_in);
  return true;
}

std::vector<Etcd::Route> Etcd::routes() {
  std::vector<Route> all;
  for (size_t endpoint = 0; endpoint < hosts_.size(); ++endpoint) {
    const std::vector<std::string>& addresses = hosts_[endpoint].addresses();
    if (addresses.empty()) all.push_back({endpoint, ""});
    for (const std::string& address : addresses) all.push_back({endpoint, address});
  }
  return all;
}

Etcd::Route Etcd::route_after(const Route& route) {
  const std::vector<Route> all = routes();
  const auto found = std::ranges::find(all, route);
  return found == all.end() || found + 1 == all.end() ? all.front() : found[1];
}

// A relay has no link before its first request, so that one may wait for a look-up.
void Etcd::start(const EtcdRequest& request) {
  const bool surveys = needs_survey_ || (!request.change && (revision_ == 0 || Clock::now() >= survey_at_));
  const bool tests_room = !surveys && Clock::now() >= test_room_at_;
  post(transaction_for(surveys ? EtcdRequest() : request, key_, tests_room), surveys,
       transaction_.empty() ? Clock::now() + options_.timeout : Clock::now());
  tests_room_ = tests_room;
}

// Every endpoint is looked up, so that the others are known if this one fails together with the name server.
void Etcd::post(std::string transaction, bool surveys, Clock::time_point awaits_look_up_until) {
  for (UrlHost& host : hosts_) host.refresh();
  hosts_[route_.endpoint].await_first_answer(awaits_look_up_until);
  transaction_ = std::move(transaction);
  survey_.reset();
  if (surveys) {
    const Clock::time_point until = std::min(awaits_look_up_until, Clock::now() + straggler_wait);
    for (const UrlHost& host : hosts_) host.await_first_answer(until);
    survey_ = Survey{.routes = routes()};
    for (const Route& route : survey_->routes) attempts_.emplace_back(*this, route);
  } else {
    if (std::ranges::count(routes(), route_) == 0) route_ = route_after(route_);
    attempts_.emplace_back(*this, route_);
  }
  plan_repeat();
}

bool Etcd::Survey::has_heard(const Route& route) const {
  const auto found = replies.find(route);
  return found != replies.end() && (found->second.answer.stored || found->second.answer.is_absent);
}

void Etcd::repeat() {
  if (survey_) {
    for (const Route& route : survey_->routes) {
      if (!survey_->has_heard(route)) try_repeat_to(route);
    }
  } else {
    Route route = attempts_.back().route;
    for (size_t left = routes().size(); left > 0 && !try_repeat_to(route = route_after(route));) --left;
  }
  plan_repeat();
}

// etcd hashes every password that it is sent, even if nobody waits any more. So repeated logins would keep a slow one slow.
bool Etcd::try_repeat_to(const Route& route) {
  const auto logs_in_there = [&](const Attempt& each) {
    return each.is_logging_in && !each.has_ended && each.route == route;
  };
  if (std::ranges::any_of(attempts_, logs_in_there)) return false;
  attempts_.emplace_back(*this, route);
  return true;
}

// Once every member has the request, the gaps grow, to spare an etcd that is only slow.
void Etcd::plan_repeat() {
  Clock::duration gap = repeat_gap;
  if (attempts_.size() >= routes().size())
    gap = std::max({gap, answer_time_, (Clock::now() - attempts_.front().sent_at) / 4});
  repeat_at_ = Clock::now() + gap;
}

// Any request but a survey fails when its first attempt does, since that is the first to time out.
std::optional<EtcdAnswer> Etcd::take_answer() {
  if (!is_asking()) return std::nullopt;
  int count = 0;
  require(curl_multi_perform(multi_.get(), &count));
  std::optional<EtcdAnswer> answer;
  while (const CURLMsg* done = answer ? nullptr : curl_multi_info_read(multi_.get(), &count)) {
    const auto attempt =
        std::ranges::find(attempts_, done->easy_handle, [](const Attempt& each) { return each.easy.get(); });
    if (attempt->try_go_on(*this, done->data.result)) continue;
    attempt->has_ended = true;
    Reply reply = reply_to(*attempt, done->data.result);
    if (reply.answer.stored) answer_time_ = Clock::now() - attempt->sent_at;
    if (survey_) {
      if (!survey_->has_heard(attempt->route)) survey_->replies[attempt->route] = std::move(reply);
    } else if (EtcdAnswer judged = judge(attempt->route, std::move(reply));
               judged.stored || attempt == attempts_.begin()) {
      answer = std::move(judged);
    }
  }
  if (survey_) answer = conclude(*survey_);
  if (answer) {
    if (!answer->stored) passage_ = {};
    // An etcd that was rebuilt does not refuse an old token, but waits in vain to catch up with it.
    if (!answer->stored && !answer->is_absent) token_.reset();
    attempts_.clear();
  } else if (Clock::now() >= repeat_at_) {
    repeat();
  }
  return answer;
}

EtcdAnswer Etcd::judge(const Route& route, Reply reply) {
  if (const auto& stored = reply.answer.stored) {
    if (revision_ == 0 || (reply.cluster == cluster_ && stored->revision >= revision_))
      return trust(route, reply);
    needs_survey_ = true;
    reply.answer = {.failure = "etcd at " + without_password(options_.endpoints[route.endpoint]) +
                               " has lost data, or is now another cluster"};
  }
  route_ = route_after(route);
  return reply.answer;
}

EtcdAnswer Etcd::trust(const Route& route, const Reply& reply) {
  route_ = route;
  cluster_ = reply.cluster;
  const auto& [record, revision] = reply.answer.stored.value();
  revision_ = revision;
  needs_survey_ = record.term < term_max_ || record.runs < runs_max_;
  term_max_ = std::max(term_max_, record.term);
  runs_max_ = std::max(runs_max_, record.runs);
  if (std::exchange(tests_room_, false)) test_room_at_ = Clock::now() + room_test_gap;
  EtcdAnswer answer = reply.answer;
  const Passage& next = reply.passage;
  const Passage last = std::exchange(passage_, next);
  answer.is_on_same_link = next.was_reused && next.route == last.route &&
                           next.local_port == last.local_port && last.date >= 0 &&
                           (next.date == last.date || next.date == last.date + 1);
  return answer;
}

// A record beats none. Then the cluster with the most members wins, and then the newest record.
std::optional<EtcdAnswer> Etcd::conclude(Survey& survey) {
  const auto& replies = survey.replies;
  std::map<std::string, size_t> sizes;  // by cluster
  std::map<std::pair<std::string, uint64_t>, size_t> alike;
  bool most_agree = false;
  for (const auto& [route, reply] : replies) {
    ++sizes[reply.cluster];
    if (!reply.answer.stored) continue;
    most_agree |=
        ++alike[{reply.cluster, reply.answer.stored->revision}] >= majority_of(survey.routes.size());
  }
  const bool is_absent = is_absent_from_most(survey);
  if (!alike.empty() || is_absent) survey.ends_at = std::min(survey.ends_at, Clock::now() + straggler_wait);
  if (!most_agree && replies.size() < survey.routes.size() && Clock::now() < survey.ends_at)
    return std::nullopt;

  const auto& [route, best] = *std::ranges::max_element(replies, {}, [&](const auto& each) {
    const EtcdAnswer& answer = each.second.answer;
    const StoredRecord stored = answer.stored.value_or(StoredRecord());
    return std::tuple(answer.stored.has_value(), answer.is_absent, sizes[each.second.cluster],
                      stored.record.term, stored.record.runs, stored.revision);
  });
  survey_at_ = most_agree ? Clock::time_point::max() : Clock::now() + survey_gap;
  if (best.answer.stored) return trust(route, best);
  route_ = route;
  if (is_absent) return best.answer;
  std::string failures;
  for (const auto& each : replies)
    failures.append(failures.empty() ? "" : "; ").append(each.second.answer.failure);
  return EtcdAnswer{.failure = failures};
}

// Half of a name's addresses speak for it, since etcd often listens on only one of IPv4 and IPv6.
bool Etcd::is_absent_from_most(const Survey& survey) const {
  std::map<size_t, ptrdiff_t> absences;  // by endpoint
  for (const auto& [route, reply] : survey.replies)
    absences[route.endpoint] += reply.answer.is_absent ? 1 : 0;
  const size_t endpoints = std::ranges::count_if(absences, [&](const auto& each) {
    return 2 * each.second >= std::ranges::count(survey.routes, each.first, &Route::endpoint);
  });
  return endpoints >= majority_of(hosts_.size());
}

void Etcd::wait(std::span<pollfd> others, Time timeout) {
  std::vector<curl_waitfd> waits;
  for (const pollfd& other : others) {
    curl_waitfd& each = waits.emplace_back(curl_waitfd{.fd = other.fd});
    if ((other.events & POLLIN) != 0) each.events |= CURL_WAIT_POLLIN;
    if ((other.events & POLLOUT) != 0) each.events |= CURL_WAIT_POLLOUT;
  }
  const auto milliseconds = static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(timeout).count());
  require(curl_multi_poll(multi_.get(), waits.data(), waits.size(), milliseconds, nullptr));
  for (size_t index = 0; index < waits.size(); ++index)
    others[index].revents = waits[index].revents == 0 ? short{0} : others[index].events;
}

EtcdAnswer Etcd::ask_each() {
  post(transaction_for({}, key_), true, Clock::now() + look_up_time_max);
  EtcdAnswer answer = await_answer();
  if (!answer.stored && !answer.is_absent) throw Refused(answer.failure);
  return answer;
}

StoredRecord Etcd::read() {
  const EtcdAnswer answer = ask_each();
  if (!answer.stored) throw Refused(answer.failure);
  return *answer.stored;
}

void Etcd::check_takes_changes() {
  const EtcdAnswer answer = ask(transaction_for({}, key_, true));
  if (!answer.stored && !answer.is_absent) throw Refused(answer.failure);
}

void Etcd::create(const Record& record) {
  if (!store(record, 0)) throw Refused("etcd already has the record " + key_);
}

void Etcd::update(const std::function<void(Record&)>& change) {
  for (;;) {
    StoredRecord stored = read();
    const Record before = stored.record;
    change(stored.record);
    if (stored.record == before || store(stored.record, stored.revision)) return;
  }
}

void Etcd::remove() {
  (void)ask_each();  // to find a member that answers
  Json transaction;
  for (const char* kind : {"request_delete_range", "request_range"}) {
    for (const std::string& key : {key_, key_ + old_removals})
      transaction["success"].push_back(request_for(kind, key));
  }
  if (const EtcdAnswer answer = ask(transaction.dump()); !answer.is_absent)
    throw Refused("the key " + key_ + " may be left in etcd: " + answer.failure);
}

EtcdAnswer Etcd::ask(std::string transaction) {
  post(std::move(transaction), false, Clock::now() + look_up_time_max);
  // The operator must be told truly whether it was this change that was stored.
  repeat_at_ = Clock::time_point::max();
  return await_answer();
}

EtcdAnswer Etcd::await_answer() {
  for (;; wait({}, repeat_gap)) {
    if (auto answer = take_answer()) return std::move(*answer);
  }
}

bool Etcd::store(const Record& record, uint64_t revision) {
  const EtcdAnswer answer = ask(transaction_for({record, revision}, key_));
  if (!answer.stored)
    throw Refused(answer.failure + ". Read the record to learn whether the change was made");
  return answer.changed;
}

Etcd::Passage Etcd::passage_of(const Attempt& attempt) {
  CURL* easy = attempt.easy.get();
  Passage passage{.route = attempt.route};
  long connections_made = 0;
  curl_header* date = nullptr;
  if (curl_easy_getinfo(easy, CURLINFO_LOCAL_PORT, &passage.local_port) != CURLE_OK ||
      curl_easy_getinfo(easy, CURLINFO_NUM_CONNECTS, &connections_made) != CURLE_OK ||
      curl_easy_header(easy, "Date", 0, CURLH_HEADER, -1, &date) != CURLHE_OK)
    return {};
  passage.was_reused = connections_made == 0 && !attempt.has_logged_in;  // the login may have made it
  passage.date = curl_getdate(date->value, nullptr);
  return passage;
}

Etcd::Reply Etcd::reply_to(const Attempt& attempt, CURLcode result) const {
  std::string cause;
  try {
    if (result != CURLE_OK) throw Refused(curl_easy_strerror(result));
    if (attempt.is_logging_in) {  // only etcd's own errors are quoted, since a proxy's may repeat the request
      const std::string message = text_in(attempt.reply, "message");
      throw Refused("the login in " + options_.login_file + " failed" +
                    (message.starts_with("etcdserver:") ? ": " + message : ""));
    }
    if (login_.empty() && asks_for_login(attempt.reply)) throw Refused("it has users; give --etcd-login");
    const Json json = Json::parse(attempt.reply);
    return {parse_answer(json, key_), json.value(Json::json_pointer("/header/cluster_id"), ""),
            passage_of(attempt)};
  } catch (const Refused& refused) {
    cause = refused.what();
  } catch (const Json::exception&) {
    const bool has_token = attempt.headers && attempt.reply.find(attempt.headers->data +
                                                                 token_header.size()) != std::string::npos;
    cause = "it answers " +
            (has_token ? "with an error that repeats the token" : attempt.reply.substr(0, quoted_bytes_max));
  }
  return {
      {.failure = "etcd at " + without_password(options_.endpoints[attempt.route.endpoint]) + ": " + cause}};
}

}  // namespace wharf::cluster

#include "http/http_connection.h"

#include <absl/strings/ascii.h>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <boost/beast/http/write.hpp>

#include <sstream>

namespace spindown {
namespace {

namespace http = boost::beast::http;

constexpr uint32_t kMaxHeaderSize = 16 * kKiB;
constexpr size_t kReadSize = 8 * kKiB;

HttpHeaders ConvertHeaders(const http::fields& fields) {
  HttpHeaders headers;
  for (const auto& field : fields) {
    headers[absl::AsciiStrToLower(std::string(field.name_string()))] = field.value();
  }
  return headers;
}

template <bool kIsRequest>
std::string SerializeHeader(http::header<kIsRequest>& header, const HttpHeaders& fields) {
  for (const auto& [name, value] : fields) header.set(name, value);
  std::ostringstream text;
  text << header;
  return std::move(text).str();
}

std::unexpected<Error> ConvertParseError(boost::system::error_code error) {
  const bool is_limit = error == http::error::header_limit || error == http::error::body_limit;
  return MakeError(is_limit ? ErrorCode::kLimitExceeded : ErrorCode::kCorrupt,
                   "invalid HTTP message: {}", error.message());
}

}  // namespace

Task<Result<>> HttpConnection::ReadMoreInput() {
  // The parser consumes bodies as they arrive, but does not bound the header of a chunk.
  if (unparsed_input_.size() > kMaxHeaderSize) {
    co_return ConvertParseError(http::error::header_limit);
  }
  std::array<char, kReadSize> buffer;
  const Result<size_t> size = co_await stream_->ReadSome(buffer);
  if (!size) co_return ForwardError(size);
  unparsed_input_.append(buffer.data(), *size);
  co_return {};
}

template <typename Parser>
Task<Result<>> HttpConnection::ReadMessage(Parser& parser, uint64_t max_body_size) {
  is_persistent_ = false;
  parser.header_limit(kMaxHeaderSize);
  parser.body_limit(max_body_size);
  while (!parser.is_done()) {
    const bool is_parsing_request_header = Parser::is_request::value && !parser.is_header_done();
    boost::system::error_code error;
    unparsed_input_.erase(0, parser.put(boost::asio::buffer(unparsed_input_), error));
    if (error && error != http::error::need_more) co_return ConvertParseError(error);
    if (parser.is_done()) break;
    if (!error && is_parsing_request_header &&
        boost::beast::iequals(parser.get()[http::field::expect], "100-continue")) {
      stream_->Send("HTTP/1.1 100 Continue\r\n\r\n");
    }
    if (!error && !unparsed_input_.empty()) continue;

    const Result<> received = co_await ReadMoreInput();
    // A response without a length ends with its connection.
    const bool is_at_end = HasError(received, ErrorCode::kUnavailable);
    if (is_at_end && parser.is_header_done() && parser.need_eof()) co_return {};
    if (!received) co_return received;
  }
  is_persistent_ = parser.keep_alive();
  co_return {};
}

Task<Result<HttpRequest>> HttpConnection::ReadRequest(uint64_t max_body_size) {
  http::request_parser<http::string_body> parser;
  const Result<> received = co_await ReadMessage(parser, max_body_size);
  auto& message = parser.get();
  is_head_request_ = message.method() == http::verb::head;
  if (!received) co_return ForwardError(received);
  co_return HttpRequest{.method = message.method_string(),
                        .target = message.target(),
                        .headers = ConvertHeaders(message),
                        .body = std::move(message.body())};
}

void HttpConnection::SendResponse(HttpResponse response) {
  http::response_header<> header;
  header.result(response.status);
  const bool has_body =
      header.result() != http::status::no_content && header.result() != http::status::not_modified;
  if (has_body) header.set(http::field::content_length, std::to_string(response.body.size()));
  header.set(http::field::connection, is_persistent_ ? "keep-alive" : "close");
  stream_->Send(SerializeHeader(header, response.headers));
  if (has_body && !is_head_request_) stream_->Send(response.body);
}

void HttpConnection::SendRequest(HttpRequest request) {
  http::request_header<> header;
  header.method_string(request.method);
  header.target(request.target);
  header.set(http::field::host, stream_->GetPeerAddress());
  header.set(http::field::content_length, std::to_string(request.body.size()));
  is_head_request_ = header.method() == http::verb::head;
  stream_->Send(SerializeHeader(header, request.headers));
  stream_->Send(request.body);
}

Task<Result<HttpResponse>> HttpConnection::ReadResponse(uint64_t max_body_size) {
  http::response_parser<http::string_body> parser;
  parser.skip(is_head_request_);
  const Result<> received = co_await ReadMessage(parser, max_body_size);
  if (!received) co_return ForwardError(received);
  auto& message = parser.get();
  co_return HttpResponse{.status = message.result_int(),
                         .headers = ConvertHeaders(message),
                         .body = std::move(message.body())};
}

}  // namespace spindown

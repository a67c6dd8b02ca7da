#include "cluster/command.h"
#include "media/gateway/clip/ffmpeg_process.h"
#include "media/gateway/clip/flash_and_beep.h"

namespace tracksplit {
namespace {

/// The parameter says whether the client ports have a certificate of another authority.
class SecureGatewayTest : public testing::TestWithParam<bool> {};

TEST_P(SecureGatewayTest, EncoderNeedsThePublishToken) {
  const TemporaryDirectory directory;
  const std::string credentials = directory.get_path() / "node";
  expect_success({"credentials", "--authority", directory.get_path() / "authority", "--output", credentials});
  std::string client_credentials = credentials;
  std::string config_text;
  if (GetParam()) {
    client_credentials = directory.get_path() / "public";
    expect_success(
        {"credentials", "--authority", client_credentials + "-authority", "--output", client_credentials});
    config_text = "[security]\nclient_certificate = '" + client_credentials + "/node.crt'\nclient_key = '" +
                  client_credentials + "/node.key'";
  }
  const std::string token_output = expect_success({"token", "publish", "news", "--credentials", credentials});
  Cluster cluster({.executable = get_built_program("tracksplit"),
                   .config_text = config_text,
                   .node_counts = {{Role::coordinator, 1},
                                   {Role::ingest, 1},
                                   {Role::merger, 3},
                                   {Role::video_processor, 2},
                                   {Role::audio_processor, 2},
                                   {Role::edge, 1}},
                   .processor_cores = 2,
                   .credentials_directory = credentials,
                   .enable_gateways = true});
  ASSERT_TRUE(cluster.wait_until_ready());
  const std::string url =
      "rtmp://" + cluster.get_node("ingest-0").other_addresses.at("--rtmp-listen") + "/live/news";

  FfmpegProcess refused_encoder(format_clip_arguments({.duration_s = 60}, url));
  EXPECT_THAT(refused_encoder.get_errors(), testing::HasSubstr("publish token is missing"));

  const std::string token = token_output.substr(0, token_output.find('\n'));
  const size_t dot_index = token.rfind('.');
  // Both codecs need a converter, which runs in the sandbox.
  const FfmpegProcess encoder(format_clip_arguments(
      {.duration_s = 120,
       .extra_arguments = fmt::format("-c:v {} -c:a libmp3lame -srt_streamid news?token={} -passphrase {}",
                                      GetParam() ? "flv" : "mpeg2video", token.substr(0, dot_index),
                                      token.substr(dot_index + 1))},
      GetParam() ? url + "?token=" + token
                 : "srt://" + cluster.get_node("ingest-0").other_addresses.at("--srt-listen")));
  Command viewer({"watch", "news", "--wait", "--json", "--ca-file", client_credentials + "/ca.crt", "--edges",
                  cluster.get_node("edge-0").client_address});
  EXPECT_TRUE(viewer.wait_for_output("\"frame_count\""));
}

INSTANTIATE_TEST_SUITE_P(ClientCertificate, SecureGatewayTest, testing::Bool());

}  // namespace
}  // namespace tracksplit

#include "media/gateway/stream_name.h"

#include <gmock/gmock.h>

#include "media/gateway/media_frame.h"

namespace tracksplit {
namespace {

using testing::ElementsAre;

TEST(StreamNameTest, AcceptsEachSpellingOfTheChannel) {
  for (const char* name :
       {"news", " news\r\n", "live/news", "/live/news/?", "app/instance/news", "news?backup=1",
        "live/mp4:news", "publish:news", "publish/live/news", "example.com/live/news",
        "srt://example.com:9000/live/news", "#!::m=publish,r=live/news",
        "#!::u=news,bmd_uuid=0-0,bmd_name=encoder", "#!::u=ann,r=news", "#!::h=live/news,m=publish",
        "%23%21%3A%3Ar%3Dnews%2Cm%3Dpublish"}) {
    EXPECT_EQ(parse_stream_name(name).channel.name, "news") << name;
  }
}

TEST(StreamNameTest, AcceptsEachSpellingOfTheParameters) {
  const std::string names[] = {"news?token=a.b&languages=es,ca",
                               "news?languages=es,ca?token=a.b",
                               "news&token=a.b&languages=es%2Cca",
                               "news%3Ftoken%3Da.b%26languages=es,ca",
                               "#!::r=news?languages=es,ca&token=a.b,m=publish",
                               "#!::r=news,languages=es,ca,token=a.b",
                               "#!::r=news?languages=es,ca,u=ann,s=a.b",
                               "publish:news:ann:a.b?languages=es,ca",
                               join_rtmp_name("live", "news?token=a.b&languages=es,ca"),
                               join_rtmp_name("live/?token=a.b", "news?languages=es,ca "),
                               join_rtmp_name("news?token=a.b&languages=es,ca", ""),
                               join_rtmp_name("live/news", "?token=a.b&languages=es,ca")};
  for (const std::string& name : names) {
    SCOPED_TRACE(name);
    const PublisherOptions options = parse_stream_name(name);
    EXPECT_EQ(options.channel.name, "news");
    EXPECT_EQ(options.token, "a.b");
    EXPECT_THAT(options.channel.languages, ElementsAre("es", "ca"));
  }
  EXPECT_EQ(parse_stream_name("news?playout_delay_ms=900").channel.playout_delay, 900ms);
}

TEST(StreamNameTest, RefusalQuotesNothingOfTheName) {
  for (const char* name :
       {"", "live/", "read:news", "#!::r=news,m=secret", "news?video_kbps=-1", "news?secret=1",
        "news?video_kbps=800;token=secret", "news/token=secret", "news token=secret",
        "news%253Ftoken%253Dsecret", "news?pipeline=a;token=secret", "news?languages=es,token=secret"}) {
    EXPECT_THAT([&] { parse_stream_name(name); },
                testing::ThrowsMessage<MediaError>(testing::Not(testing::HasSubstr("secret"))))
        << name;
  }
}

}  // namespace
}  // namespace tracksplit

# The audio model interface

## Problem

An audio stage had to decode and encode AAC and compensate for the encoder's delay. Its only text was the last 250 ASCII
bytes of an utterance, without times, and every language had English captions.

## The protocol

| Option | Assessment |
| --- | --- |
| The model answers whenever it has something | It suits a service, but a filter needs an order, and a model that hangs looks like one that is waiting. |
| One answer per block, as for pictures | Chosen. A slow service runs on the model's own threads, and a dead model is noticed as fast as before. |

A model declares its mode, because a recognizer must not cost the audio an encoding and two packets of delay. The bundled stages
implement the same `AudioModel` in C++, so the codec, the voice-over and the transport exist once.

## Where sentences travel

| Option | Assessment |
| --- | --- |
| A field beside the audio in each decision | Not built. It changes the log, the peer protocol and the stage protocol, and a downstream track's replay would have to carry it. |
| One large data element per sentence | Not built. A packet may reach viewers, and AAC allows a decoder 768 bytes per channel. |
| Fragments of 250 bytes in consecutive packets | Chosen. It carries 11 kB/s, needs no change in the cluster, and a fallback keeps the text with its audio. |

The first version only flagged the first fragment. A lost one in the middle of a long text still gave valid JSON, with words
missing, so fragments are numbered.

## Subtitles

Captions per language would have run five tracks for the default pipeline, three of them copies of the English one, and HLS
would have called those French, German and Japanese. `subtitle_output` adds a track only for a language that is translated.

## Not built

The audio is not delayed for a sentence, so a voice-over follows its original by the service's latency. Unless the stage is a
[sentence stage](delayed-languages.md), a failure loses the words in progress, unmarked.

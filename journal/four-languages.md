# Four languages, a glossary, and voice-overs that start with their sentence

## Which engines

Debian has no Apertium pair from English to French, Portuguese or Italian, so each needs a pivot.

| Second step | CPU time to start | Memory | Decision |
| --- | --- | --- | --- |
| `es-fr`, `es-pt_BR`, `spa-ita`, after `eng-spa` (0.33 s, 111 MB) | 0.26, 0.14, 0.19 s | 91, 43, 63 MB | Chosen. `spa-ita` turns "para" into "give birth", which one replacement repairs |
| `cat-fra`, `cat-ita`, after `eng-cat` (0.47 s, 153 MB) | 1.8, 0.62 s | 628, 198 MB | Slightly better on eight sentences, but too large for each channel |

Apertium starts at a track's first word, so a channel without speech pays nothing for it. The four tracks of a channel take 640 MB; one shared server per node would save most of that, and is not built.

An unsupported language used to get the English audio. It now gets no output. Refusing the whole request would have taken sellers off the air whose tokens
still list `de` or `ja`, so only a request without any supported language is refused.

## The glossary

Terms become placeholders that Apertium passes on: numbers for numbers, so that nouns agree, and unknown words for the rest. If a placeholder does not come back exactly once,
the pieces between the terms are translated one by one. The recognizer writes "summer twenty", so terms match by their letters and digits only.

On text, every term of 50 model-written sentences survives in all four languages. Spoken by flite and recognized, 19 of the 22 numbers in the first 30 did, and 19 of their 32 names and codes.

Giving the recognizer each name as one word raised that to 27 of 32. As new words of the language model, they crashed sphinxbase in three runs of nine, and in the one run with `MALLOC_PERTURB_`.
They are now further pronunciations of "product", which scores the same and passed five runs, four of them with `MALLOC_PERTURB_`. No human voice was tried.

## Alignment

A sentence stage already delayed its outputs by its whole declared latency, but answered each packet at once, so the voice-over followed its sentence by 2.8 to 4.6 s.

| Option | Result |
| --- | --- |
| Hold all audio for a fixed time | Rejected on paper: a sentence is decided as a whole, so the latency would be the hold plus the speech, about 18 s |
| Hold from the start of the sentence in progress, and 2 s otherwise | Chosen. The latency is the longer of the two |
| Tell a successor which sentences were spoken through the replay point | Rejected on paper: a sentence that the recognizer reports late could be lost |
| Keep the voice-over's decision open until its source text has passed | Chosen. No successor sees that text again |

The last rule makes a slow recognizer delay the next voice-over. `http_speech` therefore waits for its service inside the packet that ends an utterance, which puts the text at
that source time. Speech that is longer than its sentence is sped up by at most 1.6 times with libsonic, or the delay would accumulate.

In a live cluster, with one processor killed under `translate.es` and another under `transcribe`, ten of ten Spanish voice-overs started within 0.1 s of their sentence, without a fallback.
So did nine of nine on the mock service, with 1.5 s for each transcription. In speech without pauses, the worst start in `AlignedSpeech` is 0.85 s late.

One HLS player has one position, so the original cannot be early in the playlist that has the dubs. It gets a playlist of its own, which was 0.4 s behind the encoder when that of all languages was 18.9 s behind.

## Cost

Cores per channel, with two 720p30 channels on five cores of a busy machine:

| face_blur | transcribe | Four translations | denoise | Five caption tracks |
| --- | --- | --- | --- | --- |
| 0.88 | 0.16 | 0.17 | 0.047 | 0.006 |

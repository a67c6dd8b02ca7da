# A filter model drops the upper band of HE-AAC (open)

- **Found by:** A developer, a model, as a cost of [closing a leak](bug-he-aac-upper-band-passes-private-filter.md). It affects only native publishers.
- **Tried:** The wrapper compared each returned block with its input, and dropped the upper band only in the four packets around a changed one, or everywhere for a private stage. The expected failure passed.
  But HE-AAC needs that band in every packet: where it stopped, FFmpeg reported `No quantized data read for sbr_dequant`, and `FilterAlsoReplacesTheUpperBandOfHighEfficiencyAac` failed.
  A model that changes every block gained nothing, and got such errors after each digital silence. It was withdrawn.
- **What a fix needs:** An encoder for the upper band, which FFmpeg lacks. AAC-LC at the full rate needs two packets for each unit.
- **Test:** The expected failure `AudioModelTest.FilterThatChangesNothingKeepsTheUpperBandOfHighEfficiencyAac`.

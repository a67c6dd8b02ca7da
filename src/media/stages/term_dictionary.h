#pragma once

#include <pocketsphinx.h>

#include <map>
#include <string>
#include <vector>

namespace tracksplit {

/// The words of each term, by the name that the decoder reports for it.
using TermDictionary = std::map<std::string, std::string>;

/// Lets `decoder` recognize the leading words of each term, such as "night owl" of "NightOwl 3", as one
/// common noun. A term is left out unless the decoder's dictionary has at least two of them.
TermDictionary add_terms(ps_decoder_t& decoder, const std::vector<std::string>& terms);

}  // namespace tracksplit

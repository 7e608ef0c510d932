package impure

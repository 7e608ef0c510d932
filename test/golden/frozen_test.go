package golden

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/reprise-grid/reprise/internal/core/model"
)

// frozen holds the SHA-256 of each fixture of a release. Recording one again would let a change to its rules pass.
var frozen = map[string]string{
	// 6c412bb
	"semantics1.json":            "95549a1a176342f0313150b0f2e3a566a2dd0a1093653981006b0ab7fa5ed578",
	"semantics1.tar.zst":         "899995974f62ca44c2bee685ffb8d96fb334c1579de1a145cbc9ba2ce982aca1",
	"corpus/semantics1.tar.zst":  "7851f4a60dd42c1a6e489f8a0d268990b25c41a277811263fd562f9186842b68",
	"folders/semantics1.tar.zst": "51d1dd6fbd642a14695749eb686fc4ba35b538f07bc2dc2a4ed2ba427d2e37c1",
	// ed40cd2
	"semantics2.json":            "50c3555c09c9ad2cfc8186469e0b696c87f59737410b98b9c8aec0eea65a3942",
	"semantics2.tar.zst":         "c675ac5dd82b97f38e0b3c4cba165d77d5146b0a4ccade4de94069597f8b83c1",
	"corpus/semantics2.tar.zst":  "6c92bb810c91804f0836e8739dbb2bf4df0ad158efb22e4a68915bf9cead6a79",
	"folders/semantics2.tar.zst": "504eb6180e9cc0dc404642368c99c0980f6890b5bcfcc10d31b3be5ef37a4c17",
	// 09fbddb7
	"semantics3.json":            "ef8044993cfdcfdc52df7a12112ba46a60699317b81a4788709480ce124a6776",
	"semantics3.tar.zst":         "b6d88d31b11e80096da18c6146e08722f5a9195efd48755e747347c77322e705",
	"corpus/semantics3.tar.zst":  "6d93eb4b536ab163be12a23dc04dc32297ed91b4b754dc2e767436bd070d5423",
	"folders/semantics3.tar.zst": "50d45ddc425663e648491be40a8892f182e3edcef2a61139032ae09dbf8a19af",
	// 6b0dee3a
	"semantics4.json":            "7231457cb6c0d62b5c55e833c5cd2967f2a7553ba2bd9c91dbe6974d6670f28a",
	"semantics4.tar.zst":         "078dd3600e6ebf7f80eb19ff1c32d0f8ea24b93632b1f1cd0c76eb4a8281ff33",
	"corpus/semantics4.tar.zst":  "9d42c59f426625823d7d7431f2910975c6465d928c2b22abe922ad47439d5ee5",
	"folders/semantics4.tar.zst": "424af101449591b9f725e1b66f8a3c818887ea671199a146df8226c5d390cf83",
	// 794c98bf
	"semantics5.json":            "242ecf1cb6e5bb925033f5a5327c85541924c4c10aaf9600f6739a941b7fa3aa",
	"semantics5.tar.zst":         "61329ebced9a51c04bd67d0f2a627d8c31d1abb659642070edf294a6853660ee",
	"corpus/semantics5.tar.zst":  "07536d1797270c9079df35e47a966bf54283ac71c8d82b697b4aa664dfede8fa",
	"folders/semantics5.tar.zst": "d0a8c2ae466128d7905abd4032365918a94c13970a493dc6039c56af0895ed6f",
	// 00ee13eb
	"semantics6.json":            "1843bbbd57cca54d56e1f659cf46f0df73c2bae5fd71abaa46692ae48d6f8aeb",
	"semantics6.tar.zst":         "d3ce9074f1febd884e7f9a2e9875c294fc8222ca110b8d5edd4c191c78cf8f69",
	"corpus/semantics6.tar.zst":  "df6f6104b7e755348eae4bfec61509b5b85cd3d221014f7239e1036c6bbafca4",
	"folders/semantics6.tar.zst": "06ad3c80d672e20ba8facf89e29aafd5e07377e51ddf4ed91d4e1db7eda7cf98",
	"stalled/semantics6.tar.zst": "4633fe92cab75456d9bdc9c13bcae95efc4460355de8eddc5a37676010f69bec",
}

func TestTheFixturesOfReleasesNeverChange(t *testing.T) {
	for version := 1; version < model.Semantics || frozen[fmt.Sprintf("semantics%d.json", version)] != ""; version++ {
		patterns := []string{"semantics%d.json", "semantics%d" + suffix, "corpus/semantics%d" + suffix, "folders/semantics%d" + suffix}
		if version >= 6 {
			patterns = append(patterns, "stalled/semantics%d"+suffix)
		}
		for _, pattern := range patterns {
			name := fmt.Sprintf(pattern, version)
			data, err := os.ReadFile(filepath.Join("testdata", name))
			must(t, err)
			if sum := fmt.Sprintf("%x", sha256.Sum256(data)); sum != frozen[name] {
				t.Errorf("%s has the checksum %s, and was released with %q; restore it, and put the change behind a new rule", name, sum, frozen[name])
			}
		}
	}
}

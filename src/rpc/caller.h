// Who has sent a request.
#pragma once

#include <string>
#include <string_view>

namespace heddle {

// The user and the team of the bundle `client`, whose certificate names neither.
inline constexpr char kDefaultUserName[] = "client";

// The attributes of a certificate's subject that describe a user. The common name is the role.
inline constexpr char kUserNameAttribute[] = "UID";
inline constexpr char kTeamAttribute[] = "OU";
inline constexpr char kTitleAttribute[] = "title";
inline constexpr char kAdministratorTitle[] = "administrator";

// Without TLS, the names are empty and every caller is an administrator.
struct Caller {
  std::string user_name;
  std::string team_name;
  bool is_administrator = true;
};

// Describes the holder of a certificate with the client role. Throws kInvalidInput.
Caller read_caller(std::string_view pem_certificate);

}  // namespace heddle
